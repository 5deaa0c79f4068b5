/** The commands that publish, list, warm and unpublish shows. */
@NullMarked
package com.lumendome.cli.shows;

import org.jspecify.annotations.NullMarked;
