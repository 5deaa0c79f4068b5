/** Where an edge's cache gets shows from, and how unpublished ones leave it. */
@NullMarked
package com.lumendome.edge.server.shows;

import org.jspecify.annotations.NullMarked;
