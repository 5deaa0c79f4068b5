package com.lumendome.edge.cache.machine.port;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.Consumer;

/**
 * What a cache works with.
 *
 * @param inbox takes a task from the site's thread to the machine's
 */
public record CachePorts(
    SourcePort sources,
    DiskPort disk,
    SlabPort slabs,
    Consumer<Runnable> inbox,
    HealthPort health,
    MeterRegistry meters) {}
