/** Starts real nodes, and puts load on them, for several benchmarks. */
@NullMarked
package com.lumendome.bench.load;

import org.jspecify.annotations.NullMarked;
