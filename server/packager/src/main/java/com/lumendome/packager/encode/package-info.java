/** Encodes tiles, the base layer and sound. */
@NullMarked
package com.lumendome.packager.encode;

import org.jspecify.annotations.NullMarked;
