/** The schedule of shows that are played at a set time. */
@NullMarked
package com.lumendome.node.showings;

import org.jspecify.annotations.NullMarked;
