/** A show's plain rendition: its files, and their serving as HLS. */
@NullMarked
package com.lumendome.origin.plain;

import org.jspecify.annotations.NullMarked;
