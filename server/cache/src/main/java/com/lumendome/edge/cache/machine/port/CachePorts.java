package com.lumendome.edge.cache.machine.port;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.function.Consumer;

/**
 * What a cache works with.
 *
 * @param inbox takes a task from the site's thread to the machine's
 */
public record CachePorts(
    SourcePort sources,
    List<DiskPort> disks,
    SlabPort slabs,
    Consumer<Runnable> inbox,
    HealthPort health,
    MeterRegistry meters) {}
