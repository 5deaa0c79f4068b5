/** The site's link and each viewer's path: what they carry, and what a tick has left of them. */
@NullMarked
package com.lumendome.edge.site.link;

import org.jspecify.annotations.NullMarked;
