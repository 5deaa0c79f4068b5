/** How a node's link is shared among the sites that fetch shows over it. */
@NullMarked
package com.lumendome.transport.pacing;

import org.jspecify.annotations.NullMarked;
