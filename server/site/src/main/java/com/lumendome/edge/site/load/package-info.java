/** How much a site's CPU can carry, and whether it keeps up. */
@NullMarked
package com.lumendome.edge.site.load;

import org.jspecify.annotations.NullMarked;
