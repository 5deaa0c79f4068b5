/** Stretches of a show. */
@NullMarked
package com.lumendome.media.range;

import org.jspecify.annotations.NullMarked;
