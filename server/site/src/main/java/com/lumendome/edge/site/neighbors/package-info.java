/** What nearby sites tell each other, and what viewers are told of them. */
@NullMarked
package com.lumendome.edge.site.neighbors;

import org.jspecify.annotations.NullMarked;
