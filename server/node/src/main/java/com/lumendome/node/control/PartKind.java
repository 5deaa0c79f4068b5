package com.lumendome.node.control;

import java.util.function.Supplier;

/** Names a {@link ControlPart}, on disk and between nodes, and makes an empty one. */
public record PartKind<P extends ControlPart>(String name, Supplier<P> empty) {}
