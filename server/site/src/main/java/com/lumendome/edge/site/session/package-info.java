/** One viewer at a site: its connection, its base layer and its sharp tiles. */
@NullMarked
package com.lumendome.edge.site.session;

import org.jspecify.annotations.NullMarked;
