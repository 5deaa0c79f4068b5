/** How the machines of one site share its link. See docs/design/seats.md. */
@NullMarked
package com.lumendome.edge.site.lease;

import org.jspecify.annotations.NullMarked;
