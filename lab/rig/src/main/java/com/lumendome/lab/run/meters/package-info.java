/** Measures the processes and links of a run while it plays. */
@NullMarked
package com.lumendome.lab.run.meters;

import org.jspecify.annotations.NullMarked;
