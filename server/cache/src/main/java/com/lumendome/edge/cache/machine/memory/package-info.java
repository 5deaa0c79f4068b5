/** The segments and pieces that are in memory, and which of them leave. */
@NullMarked
package com.lumendome.edge.cache.machine.memory;

import org.jspecify.annotations.NullMarked;
