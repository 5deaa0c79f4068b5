/** What is on the disk, and how fast it is read and written. */
@NullMarked
package com.lumendome.edge.cache.machine.disk;

import org.jspecify.annotations.NullMarked;
