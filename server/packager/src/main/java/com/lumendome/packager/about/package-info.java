/** Takes a show's notes from its film, and makes their pictures. */
@NullMarked
package com.lumendome.packager.about;

import org.jspecify.annotations.NullMarked;
