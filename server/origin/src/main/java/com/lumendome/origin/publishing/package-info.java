/** Makes a show, mends it and takes it down. */
@NullMarked
package com.lumendome.origin.publishing;

import org.jspecify.annotations.NullMarked;
