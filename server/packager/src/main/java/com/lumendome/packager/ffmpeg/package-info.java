/** Runs ffmpeg. */
@NullMarked
package com.lumendome.packager.ffmpeg;

import org.jspecify.annotations.NullMarked;
