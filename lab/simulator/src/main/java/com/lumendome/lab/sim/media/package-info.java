/** Shows that have sizes but no bytes, and the disks that hold them. */
@NullMarked
package com.lumendome.lab.sim.media;

import org.jspecify.annotations.NullMarked;
