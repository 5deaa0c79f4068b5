/** Makes the shows of a run, and puts them on the disks of its sites. */
@NullMarked
package com.lumendome.lab.run.shows;

import org.jspecify.annotations.NullMarked;
