/** Makes a show from a stored one, with no encoding of video. */
@NullMarked
package com.lumendome.packager.correct;

import org.jspecify.annotations.NullMarked;
