/** Turns a site's misses, playheads and wishes for one show into fetches. */
@NullMarked
package com.lumendome.edge.cache.machine.show;

import org.jspecify.annotations.NullMarked;
