/** A show's set list, captions and pictures: their formats, their files and their routes. */
@NullMarked
package com.lumendome.origin.about;

import org.jspecify.annotations.NullMarked;
