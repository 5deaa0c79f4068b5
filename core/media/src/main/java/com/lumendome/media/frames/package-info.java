/** How a real show's frames lie in its tiles, and what their headers say. */
@NullMarked
package com.lumendome.media.frames;

import org.jspecify.annotations.NullMarked;
