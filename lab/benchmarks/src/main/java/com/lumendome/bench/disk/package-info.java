/** Measures an edge's disk cache. */
@NullMarked
package com.lumendome.bench.disk;

import org.jspecify.annotations.NullMarked;
