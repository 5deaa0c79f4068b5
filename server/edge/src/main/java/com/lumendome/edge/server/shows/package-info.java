/** How whole shows reach and leave an edge's cache: sources, warming and unpublishing. */
@NullMarked
package com.lumendome.edge.server.shows;

import org.jspecify.annotations.NullMarked;
