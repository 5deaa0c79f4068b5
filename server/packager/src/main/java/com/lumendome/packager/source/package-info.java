/** Turns a film into frames of the sphere, and sound. */
@NullMarked
package com.lumendome.packager.source;

import org.jspecify.annotations.NullMarked;
